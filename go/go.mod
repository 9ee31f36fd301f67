module sheaf

go 1.22
