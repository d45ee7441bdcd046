package wire

//go:generate go run -C ../../../tools ./encoders $PWD/confirm.go confirm_gen.go
//msgp:tuple ConfirmDisk DiskConfirmed

// ConfirmDisk is an operator's word that the receiver's disk is current, if it is in that run. A Run of 0 only asks for the run.
type ConfirmDisk struct {
	RequestID uint64
	Run       uint64
}

// DiskConfirmed answers with the sender's run. It has obeyed if the request named that.
type DiskConfirmed struct {
	Request ConfirmDisk
	Run     uint64
}
