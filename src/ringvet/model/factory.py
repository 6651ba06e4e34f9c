"""The extension point for a consortium's own head, backbone and tail."""

import importlib
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import nn

from ringvet.errors import RingvetError
from ringvet.model import layers
from ringvet.model.config import ModelConfig

TRUSTED_FACTORY_VARIABLE = "RINGVET_MODEL_FACTORY"

_global_generator_lock = threading.Lock()


class ModelFactoryError(RingvetError):
    """ModelConfig.factory cannot be loaded, or builds a module that ringvet cannot train."""


class ModelFactory:
    """Builds the three parts of the model. Override any subset of the methods."""

    def __init__(self, config: ModelConfig) -> None:
        self.config = config

    def create_head(self, feature_count: int) -> nn.Module:
        """Return a module from [rows, feature_count] to [rows, config.input_width]."""
        return layers.create_head(self.config, feature_count)

    def create_backbone(self) -> nn.Module:
        """Return a module from [rows, config.cut_width] to [rows, config.output_cut_width].

        With routed layers, it must also map [rows, config.input_width] to the shared path alone.
        A checkpoint holds parameters only, so the module must not have buffers.
        """
        return layers.create_backbone(self.config)

    def create_tail(self) -> nn.Module:
        """Return a module from [rows, config.output_width] to fraud logits, [rows, 1]."""
        return layers.create_tail(self.config)


def load_factory(config: ModelConfig) -> ModelFactory:
    """Return the factory that config names.

    This imports code, and config may come from a replica or a model file. The process's own
    environment must therefore name the same factory.
    """
    if config.factory is None:
        return ModelFactory(config)
    if os.environ.get(TRUSTED_FACTORY_VARIABLE) != config.factory:
        raise ModelFactoryError(
            f'the model uses the custom layers "{config.factory}", and loading them runs their '
            f"code. If you trust it, set {TRUSTED_FACTORY_VARIABLE}={config.factory}."
        )
    module_name, class_name = config.factory.split(":")
    try:
        factory_class = getattr(importlib.import_module(module_name), class_name)
    except (ImportError, AttributeError) as error:
        raise ModelFactoryError(
            f'model factory "{config.factory}" cannot be imported: {error}. '
            "Install its package on this machine, or add its directory to PYTHONPATH."
        ) from error
    if not (isinstance(factory_class, type) and issubclass(factory_class, ModelFactory)):
        raise ModelFactoryError(
            f'model factory "{config.factory}" is not a subclass of {__name__}.ModelFactory.'
        )
    return factory_class(config)


@contextmanager
def seed_initialization(seed: int) -> Iterator[None]:
    """Make module constructors deterministic, and restore the global generator afterwards."""
    with _global_generator_lock, torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(seed)
        yield
