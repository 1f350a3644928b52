"""Writes a GGUF model that is small enough to make in a test: toy_model.py FILE.

Its one block does nothing, so the next token depends on the last alone. Left free, it says "Done"
and stops. Under a grammar it takes the longest token allowed, and never pads with spaces.
"""
import sys

import gguf
import numpy as np

SPECIAL = ["<unk>", "<s>", "</s>"]
BYTES = [f"<0x{byte:02X}>" for byte in range(256)]
WORDS = ["Done", '{"answer":', '"neutral"', '"refund"', "true", "\u2581"]
TOKENS = SPECIAL + BYTES + WORDS
WIDTH, HEADS, HIDDEN = 320, 5, 32


def next_token_scores():
    scores = np.zeros((len(TOKENS), WIDTH))
    for word in WORDS:
        scores[TOKENS.index(word)] = len(word) / 100
    for blank in ["\u2581", "<0x20>", "<0x09>", "<0x0A>", "<0x0D>"]:
        scores[TOKENS.index(blank)] = -1
    scores[TOKENS.index("Done"), TOKENS.index(f"<0x{ord(':'):02X}>")] = 1
    scores[TOKENS.index("</s>"), TOKENS.index("Done")] = 1
    return scores


model = gguf.GGUFWriter(sys.argv[1], "llama")
model.add_context_length(2048)
model.add_embedding_length(WIDTH)
model.add_block_count(1)
model.add_feed_forward_length(HIDDEN)
model.add_head_count(HEADS)
model.add_layer_norm_rms_eps(1e-5)
model.add_tokenizer_model("llama")
model.add_token_list(TOKENS)
model.add_token_scores([0.0] * len(TOKENS))
kinds = gguf.TokenType
model.add_token_types(
    [kinds.UNKNOWN] + [kinds.CONTROL] * 2 + [kinds.BYTE] * 256 + [kinds.NORMAL] * len(WORDS)
)
model.add_chat_template(
    "{% for message in messages %}{{ message.role }}={{ message.content }};{% endfor %}"
    "{% if add_generation_prompt %}assistant:{% endif %}"
)

tensors = {
    "token_embd": np.eye(len(TOKENS), WIDTH),
    "output": next_token_scores(),
    "blk.0.ffn_gate": np.zeros((HIDDEN, WIDTH)),
    "blk.0.ffn_up": np.zeros((HIDDEN, WIDTH)),
    "blk.0.ffn_down": np.zeros((WIDTH, HIDDEN)),
}
for norm in ["output_norm", "blk.0.attn_norm", "blk.0.ffn_norm"]:
    tensors[norm] = np.ones(WIDTH)
for part in ["q", "k", "v", "output"]:
    tensors[f"blk.0.attn_{part}"] = np.zeros((WIDTH, WIDTH))
for name, values in tensors.items():
    model.add_tensor(f"{name}.weight", values.astype(np.float32))

model.write_header_to_file()
model.write_kv_data_to_file()
model.write_tensors_to_file()
model.close()
