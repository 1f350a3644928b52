# Where the main job's time goes, on 80 machines

## The questions
On one machine all nodes share the cores, the disk and one MinIO, so no machine can be last, and nothing crosses a network. Only separate machines can say:

1. How far is the main job at full size from its limit, in which phase, and what do the machines wait for?
2. What gives way first when 1,000 analysts, 300 scans and a feed run beside it, and does MinIO in sets of four drives serve more than one set of sixteen did?
