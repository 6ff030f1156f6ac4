---
summary: A batch gives no scan a name that ends like a sweep's or a doubtful volume's
status: fixed
release: 0.4.0
---
# A sweep's volume took another scan's name

A batch kept its scans' names apart, but not the names made from them. With `--tv-weight 1,2 --overwrite`, the scan `a.h5` replaced the volume of the scan `a_tv1.0.h5`, and exited with 0.
Reserving the derived names would not do, since a later batch may bring other weights. So a name that ends like one gets an underscore.
