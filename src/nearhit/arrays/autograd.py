"""A linear map of 3-D NumPy arrays as a differentiable function of PyTorch tensors."""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from nearhit.checking import BadArgument

Linear = Callable[[np.ndarray], np.ndarray]


class _Product(torch.autograd.Function):
    @staticmethod
    def forward(tensor: torch.Tensor, apply: Linear, transpose: Linear) -> torch.Tensor:
        return torch.from_numpy(_over_batch(apply, tensor.float().numpy(force=True))).to(tensor)

    @staticmethod
    def setup_context(context: Any, inputs: tuple, output: torch.Tensor) -> None:
        context.maps = inputs[1:]

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple:
        return _Product.apply(gradients[0], *reversed(context.maps)), None, None

    @staticmethod
    def jvp(context: Any, *tangents: torch.Tensor) -> torch.Tensor:
        return _Product.apply(tangents[0], *context.maps)

    @staticmethod
    def vmap(_: Any, axes: tuple, *inputs: Any) -> tuple[torch.Tensor, int]:
        return _Product.apply(inputs[0].movedim(axes[0], 0), *inputs[1:]), 0


def product(apply: Linear, transpose: Linear, tensor: torch.Tensor) -> torch.Tensor:
    """The result has the input's dtype and device, and any leading axes are a batch."""
    if not (isinstance(tensor, torch.Tensor) and tensor.is_floating_point()):
        found = tensor.dtype if isinstance(tensor, torch.Tensor) else type(tensor).__name__
        raise BadArgument(f"volume must be a tensor of a floating-point dtype, not {found}")
    return _Product.apply(tensor, apply, transpose)


def _over_batch(apply: Linear, array: np.ndarray) -> np.ndarray:
    if array.ndim > 3 and len(array):  # `apply` names the wrong shape of an empty batch
        return np.stack([_over_batch(apply, each) for each in array])
    return apply(array)
