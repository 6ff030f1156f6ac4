"""Threads that stand in for MPI ranks."""


class Threads:
    def __init__(self, rank, board, barrier):
        self.rank, self.size, self._board, self._barrier = rank, len(board), board, barrier

    def allreduce(self, values):
        self._board[self.rank] = values
        self._barrier.wait()
        total = sum(self._board)
        self._barrier.wait()
        return total
