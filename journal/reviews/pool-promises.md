# Promises on pools

A model that wrote none of the code ran faults under load on pools of worker processes.
