"""A name that is not UTF-8 is refused where it must become text."""

import polars as pl
import pytest

from ringvet.consortium.config import ClientConfig, ConfigError, ReplicaAddress, save_config
from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.tables import open_table


def test_path_in_a_configuration_is_refused_with_its_cause(tmp_path):
    replicas = (ReplicaAddress(name="replica", address="127.0.0.1:1"),)
    config = ClientConfig(kit_directory=tmp_path / "z\udcfcrich", replicas=replicas)

    with pytest.raises(ConfigError, match=r"kit_directory .*rich.* is not UTF-8"):
        save_config(config, tmp_path / "operator.toml")

    assert list(tmp_path.iterdir()) == []


def test_configuration_inside_an_undecodable_directory_is_stored(tmp_path):
    (directory := tmp_path / "z\udcfcrich").mkdir()
    replicas = (ReplicaAddress(name="replica", address="127.0.0.1:1"),)
    config = ClientConfig(kit_directory=directory / "keys", replicas=replicas)

    save_config(config, directory / "operator.toml")

    assert 'kit_directory = "keys"' in (directory / "operator.toml").read_text()


@pytest.mark.parametrize(
    "directory_name", ["city=z\udcfcrich", "st\udce4dte=1", "city=M%FCnster", "st%E4dte=1"]
)
def test_parquet_partition_is_refused_with_its_cause(tmp_path, directory_name):
    (tmp_path / directory_name).mkdir()
    with (tmp_path / directory_name / "0.parquet").open("wb") as file:
        pl.DataFrame({"amount": [1.5, 2.5], "y": [0, 1]}).write_parquet(file)

    with pytest.raises(DataError, match=r"partition .* is not UTF-8"):
        infer_schema([tmp_path], "y")


def test_percent_encoded_utf_8_partition_is_decoded(tmp_path):
    (directory := tmp_path / "city=M%C3%BCnster 100%").mkdir()
    pl.DataFrame({"y": [0]}).write_parquet(directory / "0.parquet")

    (batch,) = open_table(tmp_path, InputOptions(), ["city"]).iterate_batches(["city"])

    assert batch.frame["city"].item() == "M\u00fcnster 100%"
