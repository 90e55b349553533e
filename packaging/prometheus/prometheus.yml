# An example. Write the list beside this file, and again whenever members are added or removed:
#   shellcube targets > targets.json
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: shellcube
    file_sd_configs:
      - files: [targets.json]
    # For members on other machines, with these files from the cluster's credentials/:
    # tls_config:
    #   ca_file: authority.crt
    #   cert_file: monitor.crt
    #   key_file: monitor.key
    #   server_name: localhost  # A member's certificate names its role, and not its host.
