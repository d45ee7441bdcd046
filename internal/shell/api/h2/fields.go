package h2

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// Answers' headers are not compressed. Most of them change with each answer, looking them up would cost more than sending
// them, and a block that depends on no other can wait or be dropped. These are the first bytes of RFC 7541's representations.
const (
	noTable     = 0x20 // sets the size of the table to 0
	statusField = 0x08 // a literal with the name :status
	literal     = 0x00
)

// appendFields writes the header block of an answer. Lines about the connection have no place in it.
func appendFields(block []byte, status int, lines []byte) []byte {
	block = strconv.AppendInt(append(block, noTable, statusField, 3), int64(status), 10)
	for line := range bytes.Lines(lines) {
		if colon := bytes.IndexByte(line, ':'); colon > 0 && string(line[:colon]) != "Connection" {
			block = AppendField(block, line[:colon], line[colon+len(": "):len(line)-len("\r\n")])
		}
	}
	return block
}

// AppendField adds one header to a block, with its name in lower case.
func AppendField(block, name, value []byte) []byte {
	block = appendText(append(block, literal), name)
	for i := len(block) - len(name); i < len(block); i++ {
		if 'A' <= block[i] && block[i] <= 'Z' {
			block[i] += 'a' - 'A'
		}
	}
	return appendText(block, value)
}

func appendText(block, text []byte) []byte {
	const short = 1<<7 - 1
	if len(text) < short {
		block = append(block, byte(len(text)))
	} else {
		block = binary.AppendUvarint(append(block, short), uint64(len(text)-short))
	}
	return append(block, text...)
}
