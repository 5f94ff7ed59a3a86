from crossfeed.cli.main import main

main()
