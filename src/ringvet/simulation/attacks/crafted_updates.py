"""Attacks that only local turns permit, since there the bank chooses the update that it uploads."""

from torch import Tensor

from ringvet.model.batches import BatchSource
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer, InvalidFrameError, train_in_process
from ringvet.model.sessions.update_bounds import validate_update
from ringvet.model.weights import Weights
from ringvet.simulation.attacks.scenario import Attack
from ringvet.simulation.attacks.sessions import MaliciousSession

SHRINK_FACTOR = 0.9
QUANTIZATION_MARGIN = 1.02


class CraftingSession(MaliciousSession):
    """Trains attack.crafting.turn_count turns in a row, and uploads their rescaled sum."""

    def __init__(
        self,
        attack: Attack,
        config: ModelConfig,
        end_layers: EndLayers,
        batch_source: BatchSource,
        plan: TurnPlan,
        base: Weights,
    ) -> None:
        super().__init__(attack, config, end_layers, batch_source, plan)
        self._base = base

    def transform_update(self, update: Tensor) -> Tensor:
        crafting, config, plan = self.attack.crafting, self.config, self.plan
        assert crafting is not None
        update, trainer = update.cpu(), BackboneTrainer(config)
        max_norm = crafting.norm_ratio * float(update.norm())
        for _ in range(crafting.turn_count - 1):
            server = trainer.start_session(self._base + update, plan)
            arguments = self.attack, config, self.end_layers, self.batch_source, plan
            train_in_process(MaliciousSession(*arguments), server)
            update = update + server.get_update()
            update *= min(1, max_norm / float(update.norm()))
        if crafting.turn_count == 1:
            update = update * crafting.norm_ratio
        return shrink_to_bounds(config, plan, self._base, update)


def shrink_to_bounds(config: ModelConfig, plan: TurnPlan, base: Weights, update: Tensor) -> Tensor:
    """Return the finite update, scaled down until the leader's bounds admit its upload."""
    while True:
        try:
            validate_update(config, plan, base, QUANTIZATION_MARGIN * update)
        except InvalidFrameError:
            update = SHRINK_FACTOR * update
        else:
            return update
