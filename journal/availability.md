# Availability: three numbers from the box, and a predictor that learns in place

**Problem.** A shard must rate tens of thousands of boxes without holding their histories, with no training step, and without
allocating. The aim for "stays another hour" was an AUC of 0.80 and a Brier score 10% below the average's.

**Data.** The Skype trace described [below](#accuracy). Uptime alone gives an AUC of 0.739 on it.

**What the features can give.** Gradient-boosted trees, trained on two thirds of the hosts over the whole month and tested on the
rest. They see the future of other hosts, so these are ceilings.

| Features | AUC | Brier skill |
|---|--:|--:|
| Uptime | 0.739 | 4.3% |
| + departure rate | 0.795 | 9.6% |
| + habit | 0.817 | 14.5% |
| + one of: a second rate, days observed, last gap, last stay | 0.818 to 0.823 | 14.6% to 15.0% |

A fourth number on the wire was worth about 0.002 to the online learner, so there are three.

**The online learner**, predicting every hour from the past alone:

| Step | AUC | Brier skill |
|---|--:|--:|
| Weibull prior, pairwise surfaces, AdaGrad with step 0.1 | 0.7999 | 11.8% |
| Step 0.02; habit from absences of two hours or more, under a wider tent; a term for the fleet's recent excess of departures | 0.8074 | 14.0% |
| Learning slowed while that excess is high | 0.8096 | 14.1% |

The features were explored on the whole trace. The constants were then swept on half of the hosts (0.808), and the other half
gave 0.810. Within a factor of two, none of them moved the AUC by more than 0.002.

**What failed.**
- A learned weight for each hour of the day, for the whole fleet, looked like the best addition to the trees (0.829) and made
  the online learner worse (0.803 to 0.800). The trace has hours in which hundreds of hosts vanish at once; the trees could
  look those up, and the learner was only misled by them the next day.
- Adapting faster raised the AUC a little and cost calibration (10.5% skill).
- The excess term alone did not protect the weights. In a test where 2,000 boxes in a row leave, steady boxes were still
  rated 0.988 after 20,000 ordinary lessons. Dividing the step by the excess fixed that, and helped on the trace too.

## Accuracy

Measured with a build of 0.2.0, on a public trace of 2,081 Skype hosts over 28.7 days, with 29,217 stays. The copy used is `data/SKYPE.avt` in
the GitHub repository `jzilic1991/hybrid-edge-blockchain`, with each pair of times made a row. It is not part of Hearthcast.

| Horizon | Every | Stay rate | Predicted | AUC | Brier score below the average's |
|---|---|--:|--:|--:|--:|
| **1 hour** | **1 hour** | 0.9444 | 0.9456 | **0.810** | **14.1%** |
| 1 hour | 10 minutes | 0.9443 | 0.9458 | 0.808 | 13.9% |
| 4 hours | 1 hour | 0.8243 | 0.8259 | 0.804 | 24.8% |
| 10 minutes | 10 minutes | 0.9900 | 0.9903 | 0.797 | 2.6% |
| 1 minute | 10 minutes | 0.9990 | 0.9991 | 0.746 | 0.1% |

The model's form and constants were chosen on this same trace, so expect a little less on another. Schedulers look one
minute ahead. At that range the predictor still ranks boxes, but departures are too rare for it to name the ones that will go.

The history takes 405 bytes on the box and never leaves it.

The predictor starts from a Weibull law scaled by the box's own rate and habit, so it is usable before it has learned anything.
It learns a correction for each pair of the three numbers, and follows how many more boxes have just left than it
expected. While that excess is high it learns more slowly, so a power cut does not undo what it knows. It needs no
training data or settings, and allocates nothing.
