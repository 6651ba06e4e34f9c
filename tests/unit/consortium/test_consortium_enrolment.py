"""Requests, grants and kits, through the commands that members and operators run."""

import json
import shutil
import stat
from base64 import urlsafe_b64encode
from dataclasses import replace
from datetime import timedelta
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256

from ringvet.consortium import connection
from ringvet.consortium.authority import Authority
from ringvet.consortium.config import ConfigError, load_bank_config, load_replica_config
from ringvet.consortium.doctor import check_data
from ringvet.consortium.documents import EnrolmentError
from ringvet.consortium.issuer import Issuer
from ringvet.consortium.kits import (
    PrivateKeys,
    load_charter,
    load_end_layer_seed,
    load_settings,
    write_kit,
)
from ringvet.consortium.local import provision_local_consortium
from ringvet.consortium.service import lock_kit
from ringvet.errors import RingvetError
from ringvet.protocol.document import encode_json
from ringvet.protocol.identity import (
    InvalidCertificateError,
    Role,
    load_certificates,
    verify_certificate,
)
from ringvet.protocol.rules import RingRules
from ringvet.simulation.cluster import find_free_address
from ringvet.simulation.generators import GENERATORS
from ringvet.transport.client import ClusterUnavailableError
from ringvet.transport.credentials import Credentials, KitError
from tests.support.consortium_enrolment import (
    BANK_NAMES,
    initialize_consortium,
    install_bank,
    run_command,
)
from tests.support.consortium_enrolment import make_requests as make_requests


def test_init_without_turns_explains_both_kinds_and_writes_nothing():
    with pytest.raises(RingvetError) as error:
        initialize_consortium(turn_kind=None)

    split_line, local_line = str(error.value).splitlines()
    assert "--turns split" in split_line and "every training label" in split_line
    assert "--turns local" in local_line and "craft its update" in local_line
    assert list(Path("operator").iterdir()) == []


@pytest.mark.parametrize("turn_kind", ["split", "local"])
def test_install_shows_and_stores_the_charters_turn_kind(turn_kind):
    Path("settings.toml").write_text("[training]\nrow_noise = 0.1")
    initialize_consortium("--settings", "../settings.toml", turn_kind=turn_kind)

    assert f"The charter has {turn_kind} turns" in install_bank(0)
    assert load_settings(Path("bank-0/kit")).turn_kind == turn_kind


def test_enrolment_gives_each_member_a_private_kit_and_a_valid_configuration():
    initialize_consortium()
    install_bank(0), install_bank(1)
    run_command("enrol", "install", "operator/grants/r1.grant.json", "-C", "replica")

    replica = load_replica_config(Path("replica/replica.toml"))
    assert replica.bind_address == "0.0.0.0:7400"
    assert replica.replicas[0].etcd_peer_address == "r1.test:7401"
    assert len(load_charter(replica.kit_directory).certificates) == 4
    for index, name in enumerate(BANK_NAMES):
        bank = load_bank_config(Path(f"bank-{index}/bank.toml"))
        assert bank.load_credentials().identity.name == name
        assert bank.data_path.samefile("rows.csv")
    files = [path for path in Path().rglob("*") if path.is_file()]
    secrets = [p for p in files if p.suffix == ".seed" or b"PRIVATE KEY" in p.read_bytes()]
    assert {path.parent.name for path in secrets} == {"kit", "authority"}
    assert {stat.S_IMODE(path.stat().st_mode) for path in secrets} == {0o600}


def test_seed_reaches_banks_only_and_never_in_the_clear():
    initialize_consortium()
    install_bank(0), install_bank(1)
    run_command("enrol", "install", "operator/grants/r1.grant.json", "-C", "replica")

    seed = load_end_layer_seed(Path("bank-0/kit"))
    assert seed == load_end_layer_seed(Path("bank-1/kit"))
    holders = {p.parent for p in Path().rglob("*") if p.is_file() and seed in p.read_bytes()}
    assert holders == {Path("bank-0/kit"), Path("bank-1/kit"), Path("operator/authority")}
    grants = [json.loads(path.read_text()) for path in Path("operator/grants").iterdir()]
    assert all((grant["encrypted_seed"] is None) == bool(grant["charter"]) for grant in grants)
    assert len({grant["encrypted_seed"] for grant in grants}) == 3


def test_grant_is_useless_without_the_keys_of_its_request():
    initialize_consortium()
    grant = f"operator/grants/{BANK_NAMES[0]}.grant.json"
    with pytest.raises(EnrolmentError, match="answers another request"):
        run_command("enrol", "install", grant, "-C", "bank-1", "--data", "rows.csv")
    install_bank(1)


def test_install_refuses_other_data_than_the_stored_configuration_has():
    initialize_consortium()
    shutil.copy("bank-0/kit/pending-keys.pem", ".")
    install_bank(0)
    shutil.copy("pending-keys.pem", "bank-0/kit")
    Path("other.csv").touch()

    with pytest.raises(EnrolmentError, match=r"--data is other\.csv, but data_path .*rows\.csv"):
        install_bank(0, "--data", "other.csv")
    install_bank(0)


def test_repeated_request_keeps_the_pending_keys():
    initialize_consortium()
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    install_bank(0)


def test_changed_request_is_refused():
    path = Path("replica/r1.request.json")
    path.write_text(path.read_text().replace("r1.test", "other.test"))
    with pytest.raises(EnrolmentError, match="changed after it was signed"):
        initialize_consortium()
    assert list(Path("operator").iterdir()) == []


def test_changed_grant_is_refused():
    initialize_consortium()
    path = Path(f"operator/grants/{BANK_NAMES[0]}.grant.json")
    path.write_text(path.read_text().replace("r1.test", "other.test"))
    with pytest.raises(EnrolmentError, match="changed after it was signed"):
        install_bank(0)


def test_grant_from_another_root_is_refused():
    initialize_consortium()
    with pytest.raises(EnrolmentError, match="another consortium"):
        install_bank(0, "--root-fingerprint", "0" * 64)
    install_bank(0)
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")
    initialize_consortium(directory="other")
    with pytest.raises(EnrolmentError, match="another consortium"):
        install_bank(0, operator="other")


def test_init_never_overwrites_an_authority():
    initialize_consortium()
    with pytest.raises(EnrolmentError, match="already exists"):
        initialize_consortium()


def test_founders_need_distinct_names():
    run_command("enrol", "request", "auditor", BANK_NAMES[0], "-C", "auditor")
    with pytest.raises(EnrolmentError, match="2 members have the name"):
        initialize_consortium()


@pytest.mark.parametrize("name", ["", "..", "a/b", "a\\b", "a\nb", " a", "a\u202eb", "a" * 201])
def test_unsafe_name_is_refused(name):
    with pytest.raises(EnrolmentError, match="the bank name"):
        run_command("enrol", "request", "bank", name, "-C", "new")
    assert not Path("new").exists()


def test_settings_file_overrides_single_keys():
    Path("settings.toml").write_text("[rules]\ncommittee_size = 5\n[model]\nblock_count = 2\n")
    initialize_consortium("--settings", "../settings.toml", "--laps", 7)

    rules = load_charter(Path("operator/authority")).rules
    assert (rules.committee_size, rules.lap_count) == (5, 7)
    assert load_settings(Path("operator/kit")).model.block_count == 2


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('policy = "none"', "policy: unknown key"),
        ('[rules]\nbase_selection = "policy"', "simulate` only"),
        ("[rules]\norder_seed = 1", "simulate` only"),
    ],
)
def test_init_refuses_settings_that_exist_for_simulations(text, expected):
    Path("settings.toml").write_text(text)
    with pytest.raises(ConfigError, match=expected):
        initialize_consortium("--settings", "../settings.toml")


@pytest.mark.parametrize("policy", ["none", "safesplit", "zorro"])
@pytest.mark.parametrize("role", ["bank", "replica"])
def test_run_refuses_the_kit_of_a_comparison_policy(role, policy):
    initialize_consortium()
    settings = load_settings(Path("operator/kit")).model_copy(update={"policy": policy})
    provision_local_consortium(Path("run"), ["a", "b"], ["r1"], RingRules(), settings, seed=0)
    own_keys = {
        "bank": 'kit_directory = "run/banks/a/kit"\ndata_path = "rows.csv"',
        "replica": 'kit_directory = "run/replicas/r1/kit"\nbind_address = "127.0.0.1:7400"',
    }
    replicas = '[[replicas]]\nname = "r1"\naddress = "127.0.0.1:7400"'
    Path(f"{role}.toml").write_text(f'state_directory = "state"\n{own_keys[role]}\n{replicas}')
    with pytest.raises(ConfigError, match=f'policy "{policy}"'):
        run_command(role, "run")


def test_bank_data_may_be_a_parquet_directory():
    initialize_consortium()
    Path("rows").mkdir()
    for index in range(2):
        GENERATORS["transactions"](0).generate_test_set(500).write_parquet(f"rows/{index}.parquet")
    install_bank(0, "--data", "rows")
    assert "1,000 rows" in check_data(load_bank_config(Path("bank-0/bank.toml"))).message


@pytest.mark.parametrize(
    ("options", "is_continuous"), [((), True), (("--laps", 0), True), (("--laps", 3), False)]
)
def test_ring_without_a_lap_count_is_continuous(options, is_continuous):
    initialize_consortium(*options)
    run_command("enrol", "install", "operator/grants/r1.grant.json", "-C", "replica")
    rules = load_charter(Path("replica/kit")).rules
    assert rules.is_continuous == is_continuous
    assert rules.lap_count > 3 if is_continuous else rules.lap_count == 3


def test_kit_with_the_modes_of_a_kubernetes_secret_is_accepted():
    initialize_consortium()
    install_bank(0)
    expected_seed = load_end_layer_seed(kit_directory := Path("bank-0/kit"))
    for path in kit_directory.iterdir():
        path.chmod(0o440)
    assert Credentials.load(kit_directory).identity.name == BANK_NAMES[0]
    assert load_end_layer_seed(kit_directory) == expected_seed


@pytest.mark.parametrize("mode", [0o640, 0o444, 0o460, 0o604])
def test_key_file_that_others_can_read_is_refused(mode):
    initialize_consortium()
    Path("operator/kit/identity.pem").chmod(mode)
    with pytest.raises(KitError, match="chmod 600"):
        Credentials.load(Path("operator/kit"))


def test_second_process_cannot_use_the_same_kit():
    kit = Path("bank-0/kit")
    with lock_kit(kit), pytest.raises(KitError, match="another process"), lock_kit(kit):
        pass


def test_certificate_must_come_from_the_right_authority():
    authority, other = Authority.create(), Authority.create()
    root = authority.root.certificate_pem
    bank = PrivateKeys().create_request("a", Role.BANK)
    replica = PrivateKeys().create_request("r1", Role.REPLICA, "r1.test:1")
    swapped = Authority(authority.replica_issuer, authority.root, authority.end_layer_seed)

    for request in (bank, replica):
        assert verify_certificate(authority.issue_certificate(request), root).role is request.role
        for issuer in (other, swapped):
            with pytest.raises(InvalidCertificateError):
                verify_certificate(issuer.issue_certificate(request), root)
    for text in ("", root, root.replace("M", "A")):
        with pytest.raises(InvalidCertificateError):
            verify_certificate(text, root)


def test_grant_that_was_signed_before_a_rule_was_added_is_installed():
    initialize_consortium()
    path = Path("operator/grants/r1.grant.json")
    fields = json.loads(path.read_text())
    del fields["signature"], fields["charter"]["rules"]["max_retraining_laps"]
    key = Authority.load(Path("operator/authority")).root.key
    signature = key.sign(b"ringvet.Grant\n" + encode_json(fields), ec.ECDSA(SHA256()))
    path.write_text(json.dumps(fields | {"signature": urlsafe_b64encode(signature).decode()}))

    assert "Installed" in run_command("enrol", "install", path, "-C", "replica")


def test_renewal_cannot_replace_the_settings_that_a_bank_agreed_to():
    initialize_consortium()
    install_bank(0)
    agreed = load_settings(kit := Path("bank-0/kit"))
    training = agreed.training.model_copy(update={"row_noise": 0.0})
    settings = agreed.model_copy(update={"training": training}).model_dump_json()
    charter = load_charter(Path("operator/authority")).model_copy(update={"settings": settings})
    authority, keys = Authority.load(Path("operator/authority")), PrivateKeys()
    request = keys.create_request(BANK_NAMES[0], Role.BANK)
    replicas = load_bank_config(Path("bank-0/bank.toml")).replicas
    grant = authority.create_grant(request, authority.issue_certificate(request), replicas, charter)

    with pytest.raises(EnrolmentError, match="only an amendment changes them"):
        write_kit(kit, keys, grant)
    assert load_settings(kit) == agreed


def test_expired_replica_authority_is_certified_again(monkeypatch):
    authority = Authority.create()
    with monkeypatch.context() as patch:
        patch.setattr("ringvet.consortium.issuer._AUTHORITY_VALIDITY", timedelta(hours=-1))
        authority = replace(authority, replica_issuer=Issuer.create("expired", authority.root))
    request = PrivateKeys().create_request("r1", Role.REPLICA, "r1.test:1")
    chain = authority.issue_certificate(request)

    assert verify_certificate(chain, authority.root.certificate_pem).name == "r1"
    leaf, intermediate = load_certificates(chain)
    assert intermediate.not_valid_after_utc > leaf.not_valid_after_utc


def test_only_an_expired_member_or_a_replica_gets_a_grant_without_the_ring(monkeypatch):
    monkeypatch.setattr(connection, "COMMAND_TIMEOUT_SECONDS", 0.1)
    request_paths = [Path("replica/r1.request.json"), *Path("bank-0").glob("*.request.json")]
    run_command(
        "enrol", "request", "replica", "r1", "--address", find_free_address(), "-C", "replica"
    )
    initialize_consortium()
    install_bank(0)
    run_command("enrol", "install", "operator/grants/r1.grant.json", "-C", "replica")
    shutil.rmtree("operator/grants")
    run_command(
        "enrol", "request", "replica", "r1", "--address", find_free_address(), "-C", "replica"
    )
    run_command("enrol", "request", "bank", BANK_NAMES[0], "-C", "bank-0")

    for path in request_paths:
        with pytest.raises(ClusterUnavailableError, match="the command was not sent"):
            run_command("member", "rotate", path, "-c", "operator/operator.toml")
    assert [path.name for path in Path("operator/grants").iterdir()] == ["r1.grant.json"]
