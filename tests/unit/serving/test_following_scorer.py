"""No result of a following scorer outlasts a flag."""

import os
from types import SimpleNamespace

import pyarrow

from ringvet.serving.following.plan import ServingPlan
from ringvet.serving.following.scorer import FollowingScorer
from ringvet.serving.following.switch import LoadedModel, Selection


def create_scorer():
    """Return a scorer whose release is flagged during its first call."""

    def create_model(name, release_key):
        def describe_rows(rows, *_):
            del selections[1:]
            return name, len(list(rows))

        scorer = SimpleNamespace(
            model=SimpleNamespace(expert_digests={}),
            score_rows=describe_rows,
            score_frame=lambda frame, *_: describe_rows(pyarrow.table(frame)["amount"]),
        )
        return LoadedModel(None, scorer, None, bool(release_key), release_key)

    selections = [
        Selection(ServingPlan(flag_times={"release": 0}), create_model("fallback", None), 0),
        Selection(ServingPlan(), create_model("whole", "release"), 0),
    ]
    scorer = object.__new__(FollowingScorer)
    scorer._pid, scorer._finalizer = os.getpid(), SimpleNamespace(alive=True)
    scorer._switch = SimpleNamespace(select_model=lambda: selections[-1])
    return scorer


def test_input_that_can_be_read_only_once_is_scored_again_after_a_flag():
    stream = pyarrow.table({"amount": [1, 2]}).to_reader()

    assert create_scorer().score_rows(iter([{}, {}])) == ("fallback", 2)
    assert create_scorer().score_frame(stream) == ("fallback", 2)
