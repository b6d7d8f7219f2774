# Rounds, in the audit and the simulator
