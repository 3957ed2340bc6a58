//! Values, rows, keys, positions and errors.
