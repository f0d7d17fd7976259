package archive

// AskList lets a test choose the member that answers.
const AskList = askList
