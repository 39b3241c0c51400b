"""An independent check of docs/guarantees.md. It shares no code with the product or its other tests."""
