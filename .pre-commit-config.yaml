# `pre-commit install` turns these on. They use the environment's ruff, as `.ci/run` does.
repos:
  - repo: local
    hooks:
      - id: ruff-check
        name: ruff check
        entry: ruff check --fix --force-exclude
        language: system
        types_or: [python, pyi]
      - id: ruff-format
        name: ruff format
        entry: ruff format --force-exclude
        language: system
        types_or: [python, pyi, markdown]
      - id: index-journal
        name: index the journal
        entry: scripts/index-journal
        language: system
        files: ^journal/
        pass_filenames: false
