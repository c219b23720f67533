"""An outside check of Tidewater, written from its documents alone. See docs/internals/outside-check.md."""
