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
        return torch.from_numpy(apply(tensor.float().numpy(force=True))).to(tensor)

    @staticmethod
    def setup_context(context: Any, inputs: tuple, output: torch.Tensor) -> None:
        context.maps = inputs[1:]

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple:
        return _Product.apply(gradients[0], *reversed(context.maps)), None, None


def differentiable(apply: Linear, transpose: Linear) -> Callable[[torch.Tensor], torch.Tensor]:
    """Its results have the input's dtype and device, and any leading axes are a batch."""

    def product(tensor: torch.Tensor) -> torch.Tensor:
        if not (isinstance(tensor, torch.Tensor) and tensor.is_floating_point()):
            found = tensor.dtype if isinstance(tensor, torch.Tensor) else type(tensor).__name__
            raise BadArgument(f"volume must be a tensor of a floating-point dtype, not {found}")
        if tensor.ndim > 3:
            return torch.stack([product(each) for each in tensor])
        return _Product.apply(tensor, apply, transpose)

    return product
