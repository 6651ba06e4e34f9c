"""The three-part score: backbone, shared experts and a local model. See docs/threat-model.md."""
