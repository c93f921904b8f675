module pennyrail

go 1.24
