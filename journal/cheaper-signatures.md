# Cheaper signatures

The vector code, and checks by groups' keys.
