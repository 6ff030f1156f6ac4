from nearhit.cli.main import main

main()
