# Z6105. `ai_confidence` is 1 or NULL if a label's first letter takes several tokens
Status: fixed
Found by: an independent tester (a model), from other systems' reports
Test: `LogprobsTest.aConfidenceIsTheProductOfTheTokensThatOverlapTheLabel`

A model was 30% sure of a Japanese label. Where the server reported tokens as vLLM does, the confidence was 1. Where it did so as Ollama does, it was NULL.

**Cause.** A token can end inside a character. OpenAI gives its bytes, and the engine expected those. vLLM gives an empty token, which overlapped nothing, though it was the one that chose the label. Ollama gives U+FFFD, so the tokens did not spell the reply.

**Fix.** An empty token counts with the next one, if that has a character beyond ASCII. A run of such characters that has a U+FFFD stands for any run, and the ASCII around it must match exactly. The generated test now reports its random tokens in all three ways.

**Cost.** None for other replies. Confidences that are already stored stay as they are until their answers are bought again.
