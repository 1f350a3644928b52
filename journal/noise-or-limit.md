# Noise or a limit

**The problem.** Refusals at a gateway's limit call for a lower rate. Refusals that come at any rate do not. The leader mistook each for the other: [Z192](bugs/fixed/Z192-mostly-refused-crawls.md), [Z492](bugs/fixed/Z492-real-limit-after-heavy-noise.md) and [Z3103](bugs/fixed/Z3103-tiny-limit-is-taken-for-noise.md).
It only watched while the back-off and the owners' brakes moved the rate, so its samples starved, and it never checked a verdict again.

**The design.** `RefusalSpell` suspects noise once refusals go on below a rate that was accepted. `HeavyNoise` then sets the rate, with the brakes off. It samples a low rate, and raises it while the odds of a refusal stay the same. Now and then it dips for a new sample.
Owners also report the refusals of a model that seems shut out, as one often does at a crawl. They would otherwise count as answers.

Medians of 6 or 16 simulated seeds, from 2 to 5 minutes after the change:

| quota | gateway | before | after |
|---|---|---|---|
| 500 | 90% refused at random | under 1% used | 97% |
| 50 | 90% | 2% used | 98% |
| 50 | 50% | 98% used | 95% |
| 300 | 50%, and a limit of 50 | 5% of the limit used | 88% |
| 50 | 50%, then a limit of 25 | 49% refused | 0% |
| 20 | a limit of 1 | 67% refused | 2% |
| 2 | 10% | 62% used | 86% |
| 5 | 10% | 95% used | 82% |
| 1 | 5% | 95% used | 78% |

**What failed on the way.**
- A first sample that grew until it had 20 answers sent 780 requests a second to a limit of 1. It now ends once it is worse than the crawl was, and each failed trial doubles the evidence for the next.
- Giving up when the first high rate was worse left noise with a limit at 2 requests a second of 50, in four seeds of six. The rate now settles under that limit.
- Once a lone refusal no longer counted as a shut gateway, 10% of noise left 37% of a quota of 5 in use. Counting it so under the ceiling brought Z3103 back in some seeds. Light noise is now learned across seconds.
- That hid a later limit of 2, with 30% refused, until a running surplus of refusals made the leader forget the noise.

**Costs.** The dips take about 3% of the rate under heavy noise. Light noise costs a tiny quota more, as the last two rows show. The worst seed of 16 used half of a quota of 50 at 90% in that time.
[Z3600](bugs/fixed/Z3600-owners-collide-at-a-tiny-limit.md) and [Z3601](bugs/fixed/Z3601-limit-under-one-a-second.md) were fixed later, each by a mechanism of its own.
