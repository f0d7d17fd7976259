package archive

// AskList lets a test choose the member that answers.
const AskList = askList

// Unpack returns the records of a pending entry.
var Unpack = unpack
