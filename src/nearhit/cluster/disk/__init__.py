"""Files that other machines see whole and at once, also on NFS."""
