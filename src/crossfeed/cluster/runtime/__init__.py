"""What the processes of every role share: start, election, clock and retries."""
